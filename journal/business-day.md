# A day of 1 billion transactions

**The question that one machine cannot answer.** Do latency, memory and recovery time stay flat through 1 billion transactions at the peak? The day needs about 250 GB of log disks,
and the recovery of separate machines is bound by their network.
