# Plots the timelines of the "failover" scenarios. Run it in the directory of the reports.
set terminal svg size 900,420 font "sans-serif,13" background "white"
set output "failover.svg"
set title "Upload p99.9 in steps of 250 ms; a metadata node (SeaweedFS: the leader) is killed at 5 s"
set xlabel "seconds, by scheduled send time"
set ylabel "milliseconds"
set logscale y
set yrange [1:20000]
set ytics (1, 10, 100, 1000, "failed" 10000)
set grid
set key at graph 0.66, graph 0.72
set arrow from 5, graph 0 to 5, graph 1 nohead dashtype 2
clamp(latency) = latency > 10000 ? 10000 : latency
plot "failover.seaweedfs.1.dat" using 1:(clamp($3)) with steps linewidth 2 linecolor "#d55e00" title "SeaweedFS, HTTP, 4,000/s", \
     "failover.http.1.dat" using 1:(clamp($3)) with steps linewidth 2 linecolor "#56b4e9" title "Smalti, HTTP, 4,000/s", \
     "failover-peak.client.1.dat" using 1:(clamp($3)) with steps linewidth 2 linecolor "#0072b2" title "Smalti, Go client, 40,000/s"
