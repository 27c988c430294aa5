//! Scripted scenarios, seeded runs and the exhaustive search.

mod attachment_scenarios;
mod bitmap_scenarios;
mod crash_scenarios;
mod exhaustive_search;
mod field_scenarios;
mod full_metadata_scenarios;
mod lifecycle_scenarios;
mod lost_block_scenarios;
mod majority_scenarios;
mod metadata_scenarios;
mod open_loop;
mod oracle_checks;
mod preallocation_scenarios;
mod protocol_scenarios;
mod regression_scenarios;
mod resync_scenarios;
mod rollback_scenarios;
mod script;
mod scrub_scenarios;
mod seeded_runs;
mod slow_node_scenarios;
mod snapshot_loss_scenarios;
mod snapshot_reader_scenarios;
mod snapshot_restoration_scenarios;
mod snapshot_scenarios;
mod space_scenarios;
