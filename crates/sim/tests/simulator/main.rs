//! Scripted scenarios, seeded runs and the exhaustive search.

mod field_scenarios;
mod script;
