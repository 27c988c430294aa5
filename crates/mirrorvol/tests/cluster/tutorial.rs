//! The commands of `docs/tutorial.md`, apart from the build and the cluster's start and stop.

use std::fs;

use regex::Regex;

use crate::{
    backups::Shell,
    harness::{TestCluster, Topology, scenario::assert_contains},
};

const TUTORIAL_PAGE: &str = include_str!("../../../../docs/tutorial.md");

#[test]
fn tutorial_commands_succeed() {
    let steps = &TUTORIAL_PAGE
        [TUTORIAL_PAGE.find("## 3. ").unwrap()..TUTORIAL_PAGE.find("## 9. ").unwrap()];
    let block_pattern = Regex::new(r"(?s)```sh\n(.*?)```").unwrap();
    let script: String =
        block_pattern.captures_iter(steps).map(|block| block[1].to_owned()).collect();

    // As in the tutorial, the cluster is in the subdirectory `cluster` of the working directory.
    let cluster = TestCluster::start(Topology::default());
    fs::write(cluster.get_scratch_path("tutorial.sh"), script).unwrap();
    // The tutorial's wait for the resync has no timeout of its own.
    let output = Shell(&cluster).run_script("timeout 180 bash -eo pipefail tutorial.sh");
    let output = String::from_utf8(output).unwrap();
    for expected in ["degraded", "member removed", "member added", "Images are identical."] {
        assert_contains(&output, expected);
    }
}
