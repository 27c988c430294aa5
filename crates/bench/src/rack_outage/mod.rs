//! The rack outage scenario.
