//! Advice that writes, saves or deletes data is followed literally, and the data is compared.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::Output,
};

use mirrorvol_api::ByteRange;

use crate::{
    harness::{
        BLOCK_BYTES, MIB, TestCluster, VolumeState, VolumeStatus,
        scenario::{
            NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
            build_content,
        },
    },
    snapshot_losses::{AREA, REGIONS, SNAPSHOT, lose_blocks, start_with_snapshot},
};

const SCRUB: [&str; 4] = ["volume", "scrub", VOLUME, "--wait"];

/// Returns the arguments of the first command in `text` that starts with `prefix`.
#[track_caller]
fn find_command<'a>(text: &'a str, prefix: &str) -> Vec<&'a str> {
    let mut commands = text.split('`').filter_map(|part| part.strip_prefix("mirrorvol "));
    let command = commands.find(|command| command.starts_with(prefix));
    command.unwrap_or_else(|| panic!("{prefix:?} is missing from:\n{text}")).split(' ').collect()
}

impl TestCluster {
    fn run_in_scratch_directory(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).current_dir(self.get_scratch_path("")).output().unwrap()
    }

    /// Runs the export command `arguments`, and returns the path of its image.
    #[track_caller]
    fn run_export(&self, arguments: &[&str]) -> String {
        let output = self.run_in_scratch_directory(arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        self.get_scratch_path(arguments.iter().skip_while(|it| **it != "--output").nth(1).unwrap())
    }

    /// Returns the address of the first entry in the map page at `map_block`.
    fn find_saved_block(&self, map_block: u64) -> u64 {
        let (path, mut page) = (self.get_image_path(VOLUME, NODE_A), [0; BLOCK_BYTES as usize]);
        // A clean stop puts every block in the image.
        self.stop(&["node"]);
        File::open(path).unwrap().read_exact_at(&mut page, map_block * BLOCK_BYTES).unwrap();
        self.start_processes(&["node"]);
        u32::from_le_bytes(*page.first_chunk().unwrap()).into()
    }

    /// Zeroes the ranges of `status` if an option says to restore them.
    fn follow_overwrite_advice(&self, status: &VolumeStatus) {
        if status.options.iter().any(|option| option.starts_with("Restore the files")) {
            let disk = self.attach(VOLUME);
            for range in &status.lost_ranges {
                disk.fill_range(range.offset_bytes..range.offset_bytes + range.length_bytes, 0);
            }
            self.detach(VOLUME, disk);
        }
    }
}

#[test]
fn advice_for_a_snapshot_loss_keeps_the_volume_and_the_intact_blocks_of_the_snapshot() {
    for (is_page_lost, length_bytes) in [(false, BLOCK_BYTES), (true, 4 * MIB)] {
        let cluster = start_with_snapshot();
        let disk = cluster.attach(VOLUME);
        disk.fill_range(0..BLOCK_BYTES, 9);
        cluster.detach(VOLUME, disk);
        let map_block = AREA.get_map_block(0, 0);
        let lost_block = if is_page_lost { map_block } else { cluster.find_saved_block(map_block) };
        lose_blocks(&cluster, &[lost_block]);

        let error = cluster.run_failing(&SCRUB);
        assert_contains(&error, "no block of vm itself is lost");
        let ranges = format!("{SNAPSHOT} is unreadable within:\n{length_bytes} bytes at offset 0");
        assert_contains(&error, &ranges);
        let status = cluster.get_status(VOLUME);
        assert_eq!((status.lost_block_count, status.lost_snapshot_block_count), (0, 1));
        let expected_range = ByteRange { offset_bytes: 0, length_bytes };
        assert_eq!(status.unreadable_snapshots[0].lost_ranges, [expected_range]);
        let options = status.options.join("\n");
        assert!(!options.contains("Restore"), "{options}");

        let image_path = cluster.run_export(&find_command(&options, "volume export"));
        cluster.run(&[find_command(&options, "snapshot delete"), vec!["--yes"]].concat());
        let mut expected = build_content(&REGIONS);
        expected[..BLOCK_BYTES as usize].fill(9);
        cluster.assert_volume_content(&expected);
        expected[..length_bytes as usize].fill(0);
        assert_same_content(&fs::read(image_path).unwrap(), &expected);
        cluster.wait_for_status(VOLUME, "has no option", |status| status.options.is_empty());
    }
}

#[test]
fn overwriting_the_listed_ranges_repairs_the_volume_and_changes_no_intact_block() {
    let cluster = TestCluster::start_with_volume(&[]);
    let regions = Vec::from_iter((0..VOLUME_BYTES / MIB).map(|index| (index, 7)));
    cluster.fill_regions(&regions);
    let lost_blocks = Vec::from_iter((0..300).map(|index| index * 3));
    lose_blocks(&cluster, &lost_blocks);
    for remaining_count in [300, 44] {
        assert_contains(&cluster.run_failing(&SCRUB), &format!("{remaining_count} blocks"));
        cluster.follow_overwrite_advice(&cluster.get_status(VOLUME));
    }
    cluster.run(&SCRUB);
    let mut expected = build_content(&regions);
    for block in lost_blocks {
        expected[(block * BLOCK_BYTES) as usize..][..BLOCK_BYTES as usize].fill(0);
    }
    cluster.assert_volume_content(&expected);
}

#[test]
fn successive_quarantines_of_one_node_are_saved_in_separate_files() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let mut saved_images = Vec::new();
    for byte in [1, 2] {
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.stop(&[NODE_C]);
        cluster.fill_regions(&[(0, byte)]);
        cluster.stop(&[NODE_A, NODE_B]);
        cluster.start_processes(&[NODE_C]);
        cluster.assert_unavailable();
        cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
        cluster.start_processes(&[NODE_A, NODE_B]);
        let options = cluster.wait_for_quarantine(&[NODE_A, NODE_B]).options;
        let option = options.iter().find(|it| it.starts_with("To keep the volume's")).unwrap();
        let export = find_command(option, "replica export");
        saved_images.push((cluster.run_export(&export), build_content(&[(0, byte)])));

        let error = String::from_utf8(cluster.run_in_scratch_directory(&export).stderr).unwrap();
        assert!(!error.contains("--overwrite"), "{error}");
        let other_output = error.trim_end().rsplit_once("use --output ").unwrap().1;
        let export = [&export[..export.len() - 1], &[other_output]].concat();
        saved_images.push((cluster.run_export(&export), build_content(&[(0, byte)])));
        cluster.run(&[find_command(option, "volume resolve"), vec!["--yes"]].concat());
    }
    for (path, expected) in saved_images {
        assert_same_content(&fs::read(path).unwrap(), &expected);
    }
}
