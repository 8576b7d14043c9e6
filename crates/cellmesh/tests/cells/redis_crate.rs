//! The `redis` crate works unchanged. The clients of other languages are tested by `make clients`.

use std::collections::BTreeMap;

use anyhow::Result;
use redis::{Commands, Connection, JsonCommands};
use serde_json::json;

use crate::start;

fn check_models(connection: &mut Connection, prefix: &str) -> Result<()> {
    let key = |name: &str| format!("{{{prefix}}}:{name}");
    let () = connection.json_set(key("shipment"), "$", &json!({"stops": ["Mombasa"]}))?;
    let lengths: Vec<i64> = connection.json_arr_append(key("shipment"), "$.stops", &"Lamu")?;
    assert_eq!(lengths, [2]);
    assert_eq!(connection.json_get::<_, _, String>(key("shipment"), "$.stops")?, r#"[["Mombasa","Lamu"]]"#);

    let () = connection.hset(key("truck"), "fuel", 40)?;
    assert_eq!(connection.hgetall::<_, BTreeMap<String, i64>>(key("truck"))?, [("fuel".to_owned(), 40)].into());
    assert_eq!(connection.sadd::<_, _, i64>(key("crew"), ["Amina", "Juma"].as_slice())?, 2);
    let () = connection.zadd(key("needs"), "water", 1.5)?;
    let needs: Vec<(String, f64)> = connection.zrange_withscores(key("needs"), 0, -1)?;
    assert_eq!(needs, [("water".to_owned(), 1.5)]);
    assert_eq!(redis::cmd("EDGE.ADD").arg(key("routes")).arg(&["a", "b", "2"]).query::<i64>(connection)?, 1);

    let mut pipeline = redis::pipe();
    pipeline.incr(key("rice"), 7).get(key("rice"));
    assert_eq!(pipeline.query::<(i64, i64)>(connection)?, (7, 7));
    assert_eq!(pipeline.atomic().query::<(i64, i64)>(connection)?, (14, 14));
    assert_eq!(connection.scan_match::<_, String>(key("*"))?.count(), 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_every_model_from_a_pool_in_both_protocols() -> Result<()> {
    let cluster = start(1, 0).await?;
    for protocol in ["resp2", "resp3"] {
        let client = redis::Client::open(format!("redis://{}/?protocol={protocol}", cluster.address("core-1")?))?;
        let pool = r2d2::Pool::builder().max_size(2).build(client)?;
        let (mut first, mut second) = (pool.get()?, pool.get()?);
        check_models(&mut first, protocol)?;
        assert_eq!(second.get::<_, i64>(format!("{{{protocol}}}:rice"))?, 14);
    }
    Ok(())
}
