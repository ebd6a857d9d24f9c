# A key that `DeleteObjects` denied had no audit line

**Found by** an independent test of the manual. If every key was denied, the only line said `succeeded`.

**Cause.** The library removes denied keys before it calls the backend, which wrote the lines.

**Fix.** The route writes a line for each failure in the result that the backend has not seen.

**Test.** `TestDeniedKeyOfABatchIsAudited`.
