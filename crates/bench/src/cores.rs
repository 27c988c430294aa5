//! Divides the machine's cores between a load generator and the processes that it measures.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Threads and child processes inherit the affinity of the thread that starts them.
#[derive(Clone, Copy)]
pub struct Cores(CpuSet);

#[derive(Clone, Copy)]
pub struct CorePartition {
    pub generator: Cores,
    pub cluster: Cores,
}

impl CorePartition {
    /// Gives the generator the last `generator_core_count` cores of the calling thread. With 0,
    /// both sides share all of them.
    pub fn new(generator_core_count: usize) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        if generator_core_count >= allowed.count() as usize {
            return Err(io::Error::other(format!(
                "{generator_core_count} generator cores leave none of {} for the cluster",
                allowed.count()
            )));
        }
        let mut cluster = allowed;
        let mut generator = if generator_core_count == 0 { allowed } else { CpuSet::new() };
        let indexes = (0..CpuSet::MAX_CPU).rev().filter(|&index| allowed.is_set(index));
        for index in indexes.take(generator_core_count) {
            cluster.unset(index);
            generator.set(index);
        }
        Ok(Self { generator: Cores(generator), cluster: Cores(cluster) })
    }
}

impl Cores {
    /// Calls `function` on these cores, and then restores the calling thread's affinity.
    pub fn run_pinned<T>(self, function: impl FnOnce() -> T) -> io::Result<T> {
        let previous = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.0)?;
        let result = function();
        sched_setaffinity(None, &previous)?;
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spawned_threads_inherit_disjoint_cores() {
        let count_cores = || sched_getaffinity(None).unwrap().count() as usize;
        let total_count = count_cores();
        assert!(CorePartition::new(total_count).is_err());
        let generator_count = total_count / 2;
        let partition = CorePartition::new(generator_count).unwrap();
        let thread = partition.cluster.run_pinned(|| std::thread::spawn(count_cores)).unwrap();
        assert_eq!(thread.join().unwrap(), total_count - generator_count);
        assert_eq!(count_cores(), total_count);
    }
}
