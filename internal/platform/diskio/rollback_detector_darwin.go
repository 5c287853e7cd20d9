package diskio

import "os"

func getRollbackDetectorDirectory() string { return os.TempDir() }
