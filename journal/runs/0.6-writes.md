# Writes, loads and backups in 0.6
