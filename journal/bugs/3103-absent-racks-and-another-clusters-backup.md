# 3103. Another cluster's backup brings no absent rack in (no bug)

**Found by** a model that tested the fixes of backups.

**How it showed.** After the folder was lost, a new cluster had its absent racks drained. `restore --other-cluster` left them so, though the backup had brought them in.

**Why it stays.** The same request restores a test cluster's backup into a real one, whose racks are not installed. Nothing tells the two apart. A drain that stays is named in the note, and one `undrain` ends it,
whereas one that ended wrongly would plan paths through racks that do not exist. The manual now says which backups bring racks in.
