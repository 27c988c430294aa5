//! Tests of the server through byte streams, with exports in memory.

mod client;
mod export;
mod fuzz;
mod memory;
mod negotiation;
mod suspension;
mod transmission;
