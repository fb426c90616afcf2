# The CPU time of the lab's switch processes

A process with many switches now follows its load with GOMAXPROCS, keeps its heap in huge pages, and forwards in rounds of 4 ms.
On a machine with a load near 100, one run each: 82.7 µs a datagram with 8 processors and 57.9 with one; 55.5 without huge pages and 46.7 with them.
