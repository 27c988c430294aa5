//! Clones and their parents while a rebuild is incomplete.

use crate::{
    backups::Shell,
    harness::{TestCluster, Topology, VolumeState, wait_until},
    metadata_loss::{REBUILD, replace_etcd, wait_for_nodes},
};

#[test]
fn clone_whose_rebuild_is_refused_pins_its_parent() {
    let topology = Topology { nodes_per_rack: 2, ..Topology::default() };
    let options =
        ["gateway", "controller"].map(|role| format!("--set={role}.clone_copy_bytes_per_second=1"));
    let cluster = TestCluster::start_with_options(topology, &[&options[0], &options[1]]);
    let shell = Shell(&cluster);
    shell.run_script(
        "mirrorvol volume create base --size 8MiB
        write base 'write -P 1 0 8M'
        mirrorvol snapshot create base@image
        mirrorvol volume create vm --from base@image",
    );
    let [parent_nodes, clone_nodes] = ["base", "vm"].map(|name| {
        Vec::from_iter(cluster.get_status(name).replicas.into_iter().map(|it| it.node))
    });
    let wiped_nodes = clone_nodes.iter().filter(|node| !parent_nodes.contains(node)).take(2);
    let wiped_nodes = Vec::from_iter(wiped_nodes.map(|node| node.as_str()));
    assert_eq!(wiped_nodes.len(), 2, "parent_nodes={parent_nodes:?}, clone_nodes={clone_nodes:?}");

    cluster.kill(&["controller"]);
    cluster.kill(&wiped_nodes);
    wiped_nodes.iter().for_each(|node| cluster.wipe_data_dir(node));
    replace_etcd(&cluster, None);
    cluster.start_processes(&[&wiped_nodes[..], &["controller"]].concat());
    wait_for_nodes(&cluster, 6);
    wait_until("the rebuild has written both records", || {
        cluster.run_failing(&REBUILD);
        cluster.run_command(&["volume", "status", "vm"])?;
        cluster.run_command(&["snapshot", "list", "base"])
    });
    cluster.wait_for_state("base", VolumeState::Healthy);
    shell.assert_failure("mirrorvol snapshot delete base@image --yes", "clones: vm.");
    shell.assert_failure("mirrorvol volume delete base --force --yes", "clones: vm.");

    let lost_nodes = wiped_nodes.iter().flat_map(|&node| ["--lost-node", node]);
    let rebuild = Vec::from_iter(REBUILD.into_iter().chain(lost_nodes));
    wait_until("the rebuild succeeds", || cluster.run_command(&rebuild));
    shell.assert_same_images("vm", "base@image");
}
