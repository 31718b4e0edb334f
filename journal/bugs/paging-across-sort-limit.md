# The title list omitted thousands of titles when a directory crossed 10,000 entries

- **Found by** an independent tester (a model) of clients.
- **Symptom:** one added or removed file between two pages repeated 3,000 titles, or omitted 2,983.
- **Cause:** small directories are listed by name, and large ones in file system order. A cursor did not record which, so it could be
  resumed in the other order. In file system order, the removal of the cursor's own file also repeated up to 341 titles.
- **Fix:** the cursor records the order, which holds until the directory ends, and the offset after its entry.
- **Cost:** a listing by name of a directory that has since grown reads all of it for each page. Not measured.
- **Test:** `TestResumedListingHasEveryUnchangedNameOnce` in internal/source/objectstore.
