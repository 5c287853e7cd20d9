package diskio

func getRollbackDetectorDirectory() string { return "/dev/shm" }
