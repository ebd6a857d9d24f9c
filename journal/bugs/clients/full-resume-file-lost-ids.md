# A full resume file lost the IDs of stored videos

**Found by** an independent test of the clients. With the resume file and standard output on one full disk, 122 to 164 of 400 stored videos had their ID nowhere.

**Cause.** A failed write of the resume file made the upload count as failed, with its ID only in an error that the canceled batch did not print. It also stopped nothing.

**Fix.** Such a video counts as stored, so its ID is printed like any other. The failed write stops the batch as an interrupt does, and is the command's error.

**Cost.** None. The next run still uploads the unrecorded files again, and the error says so.

**Test.** `TestUploadStopsAndPrintsEveryStoredIDWhenItsResumeFileIsFull`.
