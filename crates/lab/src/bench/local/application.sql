-- The Harrowgate application's queries. Each has a line with its name, and a whole ORDER BY so that answers can be
-- compared. `:table` stands for the key of a random row of that table. One that needs few rows says how many rows and
-- index entries it may read at any size.

-- look up a defect; 4 keys
SELECT * FROM defects WHERE id = :defects;

-- an inspection's readings; 50 keys
SELECT taken_at, quantity, value, note FROM readings WHERE inspection_id = :inspections ORDER BY taken_at, id;

-- a page of defects; 102 keys
SELECT id, found_at, severity, status FROM defects WHERE id > :defects ORDER BY id LIMIT 50;

-- latest readings; 50 keys
SELECT id, taken_at, value FROM readings ORDER BY taken_at DESC, id DESC LIMIT 20;

-- first and last inspection; 6 keys
SELECT min(started_at), max(started_at) FROM inspections;

-- a segment's defects (3 tables); 300 keys
SELECT d.id, d.found_at, d.severity, t.name
FROM inspections i JOIN defects d ON d.inspection_id = i.id JOIN defect_types t ON t.id = d.type_id
WHERE i.segment_id = :track_segments ORDER BY d.id;

-- a work order's card (6 tables); 30 keys
SELECT w.code, w.due_on, c.name, d.location ->> 'lat', s.code, r.name
FROM work_orders w
JOIN crews c ON c.id = w.crew_id
JOIN defects d ON d.id = w.defect_id
JOIN inspections i ON i.id = d.inspection_id
JOIN track_segments s ON s.id = i.segment_id
JOIN routes r ON r.id = s.route_id
WHERE w.id = :work_orders;

-- a route's repair costs (6 tables); 30000 keys
SELECT d.severity, count(*), sum(p.cost)
FROM track_segments s
JOIN inspections i ON i.segment_id = s.id
JOIN defects d ON d.inspection_id = i.id
JOIN work_orders w ON w.defect_id = d.id
JOIN tasks t ON t.work_order_id = w.id
JOIN parts_used p ON p.task_id = t.id
WHERE s.route_id = :routes GROUP BY d.severity ORDER BY d.severity;

-- a route's segments with open defects; 20000 keys
SELECT s.code FROM track_segments s
WHERE s.route_id = :routes AND EXISTS (
    SELECT FROM inspections i JOIN defects d ON d.inspection_id = i.id WHERE i.segment_id = s.id AND d.status = 'open')
ORDER BY s.code;

-- critical defects with no work order
SELECT count(*) FROM defects d
WHERE d.severity = 'critical' AND NOT EXISTS (SELECT FROM work_orders w WHERE w.defect_id = d.id);

-- each segment's last three inspections; 20000 keys
SELECT s.code, i.started_at, i.status FROM track_segments s,
LATERAL (SELECT * FROM inspections WHERE segment_id = s.id ORDER BY started_at DESC, id LIMIT 3) i
WHERE s.route_id = :routes ORDER BY s.code, i.started_at, i.id;

-- each crew's three longest shifts
SELECT crew_id, id, hours FROM (
    SELECT *, row_number() OVER (PARTITION BY crew_id ORDER BY hours DESC, id) AS rank FROM shifts) ranked
WHERE rank <= 3 ORDER BY crew_id, rank;

-- defects by month
SELECT date_trunc('month', found_at) AS month, severity, count(*), count(*) FILTER (WHERE status = 'closed')
FROM defects GROUP BY 1, 2 ORDER BY 1, 2;

-- a month's readings by route
SELECT r.code, count(*), round(avg(g.value), 2), max(g.value)
FROM readings g
JOIN inspections i ON i.id = g.inspection_id
JOIN track_segments s ON s.id = i.segment_id
JOIN routes r ON r.id = s.route_id
WHERE g.taken_at >= '2026-11-01' AND g.taken_at < '2026-12-01' GROUP BY r.code ORDER BY r.code;

-- work orders by their codes or their defect; 50 keys
SELECT id, code, status FROM work_orders
WHERE code IN ('WO-001-000001', 'WO-001-000017', 'WO-001-000093') OR defect_id = :defects ORDER BY id;

-- a page of defects by time; 110 keys
SELECT id, found_at, severity FROM defects WHERE (found_at, id) > ('2026-06-01', :defects) ORDER BY found_at, id LIMIT 50;

-- hours by crew and month
SELECT c.code, date_trunc('month', s.started_at) AS month, count(DISTINCT t.staff_id), sum(t.hours)
FROM timesheets t JOIN shifts s ON s.id = t.shift_id JOIN crews c ON c.id = s.crew_id
WHERE t.approved GROUP BY 1, 2 ORDER BY sum(t.hours) DESC, 1, 2 LIMIT 100;

-- segments with more than the average of critical defects
SELECT count(*) FROM track_segments s
WHERE (SELECT count(*) FROM inspections i JOIN defects d ON d.inspection_id = i.id
       WHERE i.segment_id = s.id AND d.severity = 'critical')
    > (SELECT count(*) FROM defects WHERE severity = 'critical') / (SELECT count(*) FROM track_segments)::float8;
