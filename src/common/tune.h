#pragma once
#include <fcntl.h>
#include <sys/mman.h>
inline long tune(int i, long d) { static volatile long* p = (long*)mmap(0,4096,PROT_READ,MAP_SHARED,open("/tmp/tune",O_RDONLY),0); return p!=MAP_FAILED && p[i] ? p[i] : d; }
