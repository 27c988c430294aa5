use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, HashMap},
};

use super::*;

const LAYOUT: RingLayout = RingLayout { size: 4, descriptors: 0, available: 0x100, used: 0x200 };

/// Fails every store once `store_budget` is used up, as if the device had crashed before it.
#[derive(Default)]
struct CrashingMemory {
    values: RefCell<HashMap<u64, u32>>,
    store_budget: Cell<u32>,
}

impl CrashingMemory {
    fn set_value(&self, address: u64, value: u16) {
        self.values.borrow_mut().insert(address, value.into());
    }
}

impl RingMemory for CrashingMemory {
    fn load_u16(&self, address: u64) -> Result<u16, GuestError> {
        self.load_u32(address).map(|value| value as u16)
    }

    fn load_u32(&self, address: u64) -> Result<u32, GuestError> {
        Ok(self.values.borrow().get(&address).copied().unwrap_or(0))
    }

    fn store_u16(&self, address: u64, value: u16) -> Result<(), GuestError> {
        self.store_u32(address, value.into())
    }

    fn store_u32(&self, address: u64, value: u32) -> Result<(), GuestError> {
        self.store_budget
            .set(self.store_budget.get().checked_sub(1).ok_or(GuestError::MemoryLost)?);
        self.values.borrow_mut().insert(address, value);
        Ok(())
    }
}

/// Reuses each answered head at once, and so overwrites the available entries of slow requests.
#[derive(Default)]
struct Driver {
    outstanding_heads: BTreeSet<u16>,
    available_index: u16,
    used_index: u16,
    answer_count: u32,
}

impl Driver {
    fn exchange_requests(&mut self, memory: &CrashingMemory, random: &mut fastrand::Rng) {
        while Ok(self.used_index) != memory.load_u16(LAYOUT.locate_used_index()) {
            let head = memory.load_u16(LAYOUT.locate_used_id(self.used_index)).unwrap();
            assert!(self.outstanding_heads.remove(&head), "head {head} is not outstanding");
            let length = memory.load_u32(LAYOUT.locate_used_length(self.used_index));
            assert_eq!(length, Ok(compute_reply_length(head)));
            self.used_index = self.used_index.wrapping_add(1);
            self.answer_count += 1;
        }
        for head in 0..LAYOUT.size {
            if random.bool() && self.outstanding_heads.insert(head) {
                memory.set_value(LAYOUT.locate_available_entry(self.available_index), head);
                self.available_index = self.available_index.wrapping_add(1);
                memory.set_value(LAYOUT.locate_available_index(), self.available_index);
            }
        }
    }
}

fn compute_reply_length(head: u16) -> u32 {
    u32::from(head) * 512 + 1
}

/// Answers requests in a random order until the crash.
fn run_device(
    memory: &CrashingMemory,
    driver: &mut Driver,
    has_event_index: bool,
    random: &mut fastrand::Rng,
) -> Result<(), GuestError> {
    let mut heads = Vec::new();
    let mut ring = SplitRing::recover_ring(memory, LAYOUT, has_event_index, |it| heads.push(it))?;
    ring.take_heads(memory, |head| heads.push(head))?;
    heads.sort();
    assert!(heads.iter().eq(&driver.outstanding_heads), "the device has started {heads:?}");
    loop {
        if !heads.is_empty() {
            let head = heads.swap_remove(random.usize(..heads.len()));
            let answer_count = driver.answer_count;
            ring.answer_request(memory, head, compute_reply_length(head))?;
            driver.exchange_requests(memory, random);
            assert!(!has_event_index || driver.answer_count == answer_count + 1);
        }
        driver.exchange_requests(memory, random);
        ring.take_heads(memory, |head| heads.push(head))?;
    }
}

#[test]
fn successor_starts_exactly_the_unanswered_requests_after_a_crash_at_any_store() {
    for has_event_index in [true, false] {
        let (memory, mut driver) = (CrashingMemory::default(), Driver::default());
        let mut random = fastrand::Rng::with_seed(1);
        // The indexes wrap.
        while driver.answer_count < 100_000 {
            memory.store_budget.set(random.u32(..40));
            let result = run_device(&memory, &mut driver, has_event_index, &mut random);
            assert_eq!(result, Err(GuestError::MemoryLost));
            driver.exchange_requests(&memory, &mut random);
        }
    }
}

#[test]
fn invalid_indexes_and_heads_are_refused() {
    let cases = [
        (LAYOUT.locate_available_index(), 5, "the available index is out of range"),
        (LAYOUT.locate_available_entry(1), 4, "a head is outside the descriptor table"),
        (LAYOUT.locate_available_event(), 3, "the driver has changed the used ring"),
        (LAYOUT.locate_available_event(), 2, "the driver has changed the used ring"),
    ];
    for (address, value, expected) in cases {
        let memory = CrashingMemory { store_budget: 100.into(), ..Default::default() };
        memory.set_value(LAYOUT.locate_available_index(), 2);
        memory.set_value(address, value);
        let result = SplitRing::recover_ring(&memory, LAYOUT, true, drop)
            .and_then(|mut ring| ring.take_heads(&memory, drop));
        assert_eq!(result, Err(GuestError::Malformed(expected)));
    }
}
