//! Tests of the crate's public interface, over loopback sockets.

mod credentials;
mod fairness;
mod fixture;
mod frames;
mod transport;
