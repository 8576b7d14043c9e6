//! The option that lost in `journal/documents-as-text.md`: decode a document into a tree, and let a library run paths.
//!
//! Build it as the `main.rs` of a crate with `serde_json` (features `preserve_order` and `float_roundtrip`) and
//! `serde_json_path`. It uses the document of `crates/types/examples/documents.rs`.

use std::hint::black_box;
use std::time::Instant;

use serde_json::Value;
use serde_json_path::JsonPath;

fn time<T>(label: &str, work: impl Fn() -> T) {
    let batch = |_| {
        let started = Instant::now();
        (0..200).for_each(|_| drop(black_box(work())));
        started.elapsed() / 200
    };
    println!("{label:<50} {:>10.2?}", (0..50).map(batch).min().unwrap());
}

fn main() {
    let lot = |index: u64| {
        let name = index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        let (count, grams) = (index * 37, index * 9_001);
        format!(r#"{{"lot":"{name:012x}","count":{count},"grams":{grams},"note":"saline urgent north clinic convoy"}}"#)
    };
    let lots = (0..54).map(lot).collect::<Vec<_>>().join(",");
    let text = format!(r#"{{"manifest":[{lots}],"status":"new","eta":0,"delivered":0,"log":[]}}"#);
    let decode = || serde_json::from_str::<Value>(&text).unwrap();
    let tree = decode();
    time("decode, then encode: JSON.SET", || decode().to_string());
    time("encode a cached tree: JSON.GET after an edit", || tree.to_string());
    for path in ["$.status", "$.manifest[*].count", "$.manifest[?(@.count>1000)].lot"] {
        let query = |tree: &Value| serde_json::to_vec(&JsonPath::parse(path).unwrap().query(tree).all());
        time(&format!("{path}, cached"), || query(&tree));
        time(&format!("{path}, cold"), || query(&decode()));
    }
    for path in ["$.a-b", "$.a.[0]", "$.a[?(@.s=~\"^x\")]", ".a.b"] {
        println!("{path} is understood: {}", JsonPath::parse(path).is_ok());
    }
}
