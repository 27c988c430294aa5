//! `If-Match` keeps a delayed or repeated request from a later volume of the same name.

use serde_json::Value;

use super::{Api, Request, Response};
use crate::harness::{MIB, NODES, TestCluster, Topology};

/// Returns the response's status and body.
fn call_route(cluster: &TestCluster, method: &str, path: &str, if_match: &str) -> (u16, Value) {
    let request = Request::new(method, path, Value::Null).add_header("If-Match", if_match);
    let Response { status, body } = Api::new(cluster, "controller-0").send(&request);
    (status, body)
}

#[test]
fn repeated_deletion_spares_a_later_volume_of_the_name() {
    let cluster = TestCluster::start(Topology::default());
    let delete_volume = |tags: &str| call_route(&cluster, "DELETE", "/v1/volumes/vm", tags);
    cluster.create_volume("vm", MIB);
    let first_tag = format!("\"{}\"", cluster.get_status("vm").id);
    assert_eq!(delete_volume(&first_tag).0, 200);
    assert_eq!(delete_volume(&first_tag).0, 404);

    cluster.create_volume("vm", MIB);
    let disk = cluster.attach("vm");
    disk.write(0..MIB);
    cluster.detach("vm", disk);
    let id = cluster.get_status("vm").id;
    for tags in [&first_tag, "\"bogus\"", "", &format!("W/\"{id}\"")] {
        let (status, error) = delete_volume(tags);
        assert_eq!((status, error["code"].as_str()), (412, Some("precondition_failed")), "{tags}");
    }
    cluster.attach("vm").verify_writes();
    for tags in ["*", &id, &id.to_uppercase(), &format!("{first_tag}, \"{id}\"")] {
        assert_eq!(call_route(&cluster, "GET", "/v1/volumes/vm", tags).0, 200, "{tags}");
    }
}

#[test]
fn every_route_refuses_another_volume_id() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let (_, description) = call_route(&cluster, "GET", "/openapi.json", "*");
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/volumes/{volume}"), "{description}");
    for (template, operations) in paths {
        let path = (template.replace("{volume}", "vm").replace("{node}", NODES[0]))
            .replace(['{', '}'], "");
        for (method, operation) in operations.as_object().unwrap() {
            let (status, error) = call_route(&cluster, &method.to_uppercase(), &path, "\"1\"");
            assert_eq!(status, 412, "{method} {path}: {error}");
            let is_described = operation["parameters"].to_string().contains("If-Match");
            assert_eq!(is_described, template.contains("{volume}"), "{method} {template}");
        }
    }
}
