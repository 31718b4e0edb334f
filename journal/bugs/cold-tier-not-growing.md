# `status` called a store with a cold tier "not growing"

- **Found by** an independent tester (a model), while each node grew by 93 MB in two minutes.
- **Cause:** no forecast is made while the tier is writable, and the command took its absence for no growth.
- **Fix:** it prints "bounded by the cold tier".
- **Tests:** `TestStoreWithAColdTierIsNotCalledStatic`.
