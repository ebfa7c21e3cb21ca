# 348. `cluster split` kept a deleted token in the shares

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** `operator.token` was deleted in the folder and on every machine. After the next split and copy it worked again.

**Cause.** A credential left a share only if the cluster's folder still had it. The fix of bug 143 covered the other optional files.

**Fix.** A client's `.pem` or `.token` file that the folder lacks is removed from each share.

**Cost.** None.

**Test.** `test_split_takes_a_deleted_file_out_of_the_shares` in `tests/e2e/test_deployment.py`.
