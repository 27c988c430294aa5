//! Tests of the crate's public interface, over loopback sockets.

mod credentials;
mod fixture;
mod frames;
mod transport;
