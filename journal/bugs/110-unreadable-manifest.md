# 110. A disk whose manifest can't be read is deleted, though it may be another cluster's

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in the test. No server was seen to do it.

**Cause.** The server asked whether a disk was foreign, and deleted it if not. Any failure to read the manifest counted as "not": an I/O error, too many open files, or a later format.
Most disks are opened before they are deleted, which fails in the same way. Two aren't: one that was found foreign a moment before, and the coordinator's at a rebuild.

**Fix.** The store's `delete` reads the owner itself, and refuses unless it is the caller, or the manifest is missing or corrupt.

**Test.** `a_disk_whose_owner_cant_be_read_is_not_deleted`.

**Cost.** A server that can't read the manifest of a disk that it is to delete stops, as at any other failure of its disk.

**Review.** A review read `delete` for a crash at each step. A half-deleted disk has no manifest, which counts as damage, so it stops no server. An unneeded disk of an unknown format stops its server until it is moved away.
