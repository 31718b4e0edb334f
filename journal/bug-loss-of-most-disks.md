# The loss of most disks can give a URL a second version

**Found by:** a review (by a model) of the journal and the documents.

**Tried:** Node 3 of 3 was down for 8 of 16 publishes, and then the disks of nodes 1 and 2 were deleted. Nothing committed,
and all fetches answered 503. After `purge --unreadable`, the 8 segments that node 3 knew answered 410. The other 8 were
encoded again, and their URLs had other bytes.

**Result:** Open; no fix was built. It takes the loss of a majority, a survivor that lags, and the operator's command.
Nothing that remains tells a lost commit from a segment that was never encoded. Excluding second versions would take new URLs
for every title, which discards all segments that survived, including the cold tier.
