# A directory token lost the library

- **Found by** a tester (a model) of the player.
- **Symptom:** "All titles", the logo and `/#token=T` hid the library or asked for a token. After a result in a subdirectory was opened, searches found nothing outside it.
- **Cause:** the page listed the root, which the token does not cover, and took the scope of each search from the open title.
- **Fix:** above the token's directories, the page shows the only one, or lists them. The history entry keeps the scope of its search.
- **Open:** a search above several directories covers the first, which the breadcrumbs name. The page cannot learn `--public-directories`, so `/` asks for a token.
- **Tests:** those of directory tokens in `access.test.js`.
